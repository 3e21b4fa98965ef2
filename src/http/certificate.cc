#include "http/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "base/errors.h"

namespace blobpool::http {

Status write_self_signed_certificate(const std::string& path,
                                     const std::string& subject_alternative_name) {
  constexpr std::chrono::seconds kValidity = std::chrono::years(1);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, subject_alternative_name.c_str()),
      X509_EXTENSION_free);
  BLOBPOOL_ASSERT(key && certificate && extension);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>("blobpool"), -1, -1, 0);
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1);
  X509_set_issuer_name(certificate.get(), name);
  X509_add_ext(certificate.get(), extension.get(), -1);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kValidity.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), kValidity.count());
  X509_set_pubkey(certificate.get(), key.get());
  BLOBPOOL_ASSERT(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0);

  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  using std::filesystem::perms;
  std::error_code error;
  std::filesystem::permissions(path, perms::owner_read | perms::owner_write, error);
  if (!file || error || PEM_write_bio_X509(file.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1 ||
      BIO_flush(file.get()) != 1) {
    return make_error(ErrorCode::invalid_argument, "cannot write certificate path={:?}", path);
  }
  return {};
}

}  // namespace blobpool::http
