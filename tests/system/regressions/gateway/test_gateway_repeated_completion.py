"""A repeated CompleteMultipartUpload gets no transient error if it can never succeed."""

from harness import BUCKET, POOL_PREFIX, wait_until
from s3_support import expect_s3_error, get_body, list_keys, upload_parts


def test_completion_with_other_parts_after_an_unknown_outcome_is_invalid(start_cluster):
    cluster = start_cluster(lease_ttl="120s")
    member = cluster.start_member("writer", gateway=True, arguments=["--no-gc"])
    client = member.make_gateway_client(retries={"total_max_attempts": 1})
    completion = upload_parts(client, "key", [b"first"])
    with (
        cluster.emulator.inject_fault(
            "error", operations=["put"], key_prefix=f"{POOL_PREFIX}/heads/"
        ),
        expect_s3_error(503),
    ):
        client.complete_multipart_upload(**completion)
    wait_until(lambda: list_keys(client) == ["key"], "the first completion takes effect")

    part = client.upload_part(
        Bucket=BUCKET, Key="key", UploadId=completion["UploadId"], PartNumber=1, Body=b"second"
    )
    completion["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    with expect_s3_error(400, "InvalidPart"):
        client.complete_multipart_upload(**completion)
    assert get_body(client, "key") == b"first"
