"""Helpers of the tests that speak S3."""

import hashlib
import http.client
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from harness import BUCKET

MIB = 1 << 20


@contextmanager
def expect_s3_error(status, code=None):
    with pytest.raises(ClientError) as raised:
        yield
    response = raised.value.response
    assert response["ResponseMetadata"]["HTTPStatusCode"] == status, response
    assert code in (None, response["Error"]["Code"]), response


def put_body(client, key, body=b"body", **options):
    """Returns the ETag."""
    return client.put_object(Bucket=BUCKET, Key=key, Body=body, **options)["ETag"]


def get_body(client, key, **options):
    return client.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def list_keys(client, *, operation="list_objects_v2", page_size=1000, **options):
    """Returns the keys and common prefixes of every page, each page sorted."""
    pages = client.get_paginator(operation).paginate(
        Bucket=BUCKET, PaginationConfig={"PageSize": page_size}, **options
    )
    names = []
    for page in pages:
        keys = [entry["Key"] for entry in page.get("Contents", [])]
        names += sorted(keys + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])])
    return names


def upload_parts(client, key, bodies, **options):
    """Uploads the parts in reverse order, and returns the arguments of the completion."""
    upload = {"Bucket": BUCKET, "Key": key}
    upload["UploadId"] = client.create_multipart_upload(**upload, **options)["UploadId"]
    parts = [
        {
            "PartNumber": number,
            "ETag": client.upload_part(**upload, PartNumber=number, Body=body)["ETag"],
        }
        for number, body in reversed(list(enumerate(bodies, start=1)))
    ]
    return upload | {"MultipartUpload": {"Parts": parts[::-1]}}


class _FixedPayloadSigner(S3SigV4Auth):
    def payload(self, request):
        return request.context["payload_hash"]


def send_header(endpoint, method, target, body, *, headers=(), payload_hash=None):
    """Signs a request for `body` and sends only its header. Returns the connection."""
    request = AWSRequest(method, f"{endpoint.url}/{target}", headers=dict(headers))
    request.context["payload_hash"] = payload_hash or hashlib.sha256(body).hexdigest()
    credentials = Credentials(endpoint.access_key, endpoint.secret_key)
    _FixedPayloadSigner(credentials, "s3", "us-east-1").add_auth(request)
    connection = http.client.HTTPConnection(urlsplit(endpoint.url).netloc, timeout=60)
    connection.request(
        method, f"/{target}", headers={**request.headers, "Content-Length": len(body)}
    )
    return connection


def send_body(connection, body):
    """Returns the reply's status and text."""
    connection.send(body)
    response = connection.getresponse()
    return response.status, response.read().decode()
