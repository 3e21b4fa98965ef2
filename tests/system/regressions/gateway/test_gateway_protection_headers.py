"""The gateway refuses a write whose ACL or encryption it would not apply."""

from harness import BUCKET
from s3_support import expect_s3_error, list_keys, put_body

REFUSED_OPTIONS = [
    {"ACL": "public-read"},
    {"GrantRead": "id=other"},
    {"ServerSideEncryption": "AES256"},
    {"ServerSideEncryption": "aws:kms", "SSEKMSKeyId": "alias/other"},
]


def test_write_gets_its_acl_and_encryption_or_is_refused(cluster):
    arguments = ["--server-side-encryption", "aws:kms", "--kms-key-id", "alias/pool"]
    cluster.emulator.clear_faults()  # Other stores have no such key, so this skips the test there.
    client = cluster.start_member("writer", gateway=True, arguments=arguments).make_gateway_client()
    put_body(client, "private", ACL="private")
    put_body(client, "owned", ACL="bucket-owner-full-control")
    put_body(client, "encrypted", ServerSideEncryption="aws:kms", SSEKMSKeyId="alias/pool")
    for options in REFUSED_OPTIONS:
        with expect_s3_error(501):
            put_body(client, "refused", **options)
        with expect_s3_error(501):
            client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/owned", **options)
        with expect_s3_error(501):
            client.create_multipart_upload(Bucket=BUCKET, Key="refused", **options)
    assert list_keys(client) == ["encrypted", "owned", "private"]


def test_encryption_is_refused_if_the_pool_has_none(cluster):
    client = cluster.start_member("writer", gateway=True).make_gateway_client()
    with expect_s3_error(501):
        put_body(client, "refused", ServerSideEncryption="AES256")
