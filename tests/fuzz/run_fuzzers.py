"""Runs every libFuzzer target at once for some seconds each: `make fuzz FUZZ_SECONDS=60`.

The corpus and any failing input stay in the `fuzz` directory beside the binaries' directory.
"""

import gzip
import io
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BIN_DIRECTORY, BUCKET, Cluster, make_part_files

DATE = "20270107T000000Z"
CREDENTIAL = "key/20270107/us-east-1/s3/aws4_request"
TEXT_SEEDS = [
    "/v1/table/a%2Fb/c?x=1+2&y",
    "https://[::1]:8080/",
    "localhost:80",
    "Bearer token",
    "bytes=10-19",
    "bytes 0-9/10",
    "Sun, 06 Nov 1994 08:49:37 GMT",
    f"blobs/a/0000000003/{'a' * 64}",
    "0123456789abcdef-17",
    '{"operations": [{"op": "rename", "table": "t", "part": "p", "to_table": "", "to_part": ""}]}',
    '{"kind": "stall", "delay_seconds": 1.5, "operations": ["get"], "probability": 0.5}',
    '{"kind": "throttle", "max_requests_per_second": 5, "duration_seconds": 1, "max_count": 2}',
    '{"error": {"code": "conflict", "message": "m", "transient": false}}',
]
S3_REPLY_SEEDS = [
    "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true</IsTruncated>"
    "<NextContinuationToken>t</NextContinuationToken><Contents><Key>pool/a%20b</Key><Size>1</Size>"
    "<LastModified>2027-01-07T00:00:00.000Z</LastModified></Contents></ListBucketResult>",
    "<DeleteResult><Error><Key>pool/a</Key><Code>SlowDown</Code></Error></DeleteResult>",
    "<Error><Code>NoSuchKey</Code><Message>m</Message></Error>",
]
S3_REQUEST_SEEDS = [
    "PUT /bucket/a/b\nx-amz-meta-a: b\nIf-None-Match: *\n\nbody\fGET /bucket/a/b\nRange: bytes=1-2"
    "\fPUT /bucket/c\nx-amz-copy-source: /bucket/a/b\fHEAD /bucket/c\nIf-Match: *"
    "\fGET /bucket?list-type=2&delimiter=/&max-keys=1&encoding-type=url&continuation-token=YQ==",
    "PUT /bucket/a\nx-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER"
    "\nContent-Encoding: aws-chunked\nx-amz-decoded-content-length: 1"
    "\nx-amz-trailer: x-amz-checksum-crc32\n\n1\r\na\r\n0\r\nx-amz-checksum-crc32:6Le+Qw==\r\n\r\n",
    "PUT /bucket/a\nx-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
    "\nx-amz-decoded-content-length: 1\n\n1;chunk-signature=0\r\na\r\n0;chunk-signature=0\r\n\r\n",
    "POST /bucket?delete\n\n<Delete><Quiet>true</Quiet><Object><Key>a</Key></Object></Delete>",
    "POST /bucket/a?uploads\fPUT /bucket/a?uploadId=1&partNumber=1\n\nbody\fGET /bucket?uploads"
    "\fPOST /bucket/a?uploadId=1\n\n<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"
    "<ETag>e</ETag></Part></CompleteMultipartUpload>",
    f"GET /bucket/a\nx-amz-date: {DATE}\nx-amz-content-sha256: UNSIGNED-PAYLOAD\nAuthorization: "
    f"AWS4-HMAC-SHA256 Credential={CREDENTIAL}, SignedHeaders=host;x-amz-date, Signature=00",
    f"GET /bucket/a?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={CREDENTIAL}"
    f"&X-Amz-Date={DATE}&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=00",
]
SQL_SEEDS = [
    "WITH c AS (SELECT 1) INSERT INTO `a``b`.{t:Identifier} (format) SELECT $x$ ' $x$ -- c",
    "CREATE OR REPLACE MATERIALIZED VIEW IF NOT EXISTS v TO d.t AS SELECT * FROM /* /* */ */ s",
    "SELECT 1 SETTINGS select_sequential_consistency = 1",
    "RENAME TABLE a TO b, c TO d; DROP DATABASE d; SYSTEM STOP MERGES t; DESCRIBE t",
    "CREATE TABLE t ON CLUSTER {c} (a Int8) ENGINE = ReplicatedMergeTree('a', 'b', c) SETTINGS "
    "replicated_deduplication_window = 1, disk = 'd' COMMENT 'x'; CREATE TABLE l ENGINE Log",
    gzip.compress(b"INSERT INTO t FORMAT Native"),
]


def make_tar_seeds():
    sparse_headers = {"GNU.sparse.size": "100", "GNU.sparse.map": "10,2,50,2"}
    for tar_format in [tarfile.GNU_FORMAT, tarfile.PAX_FORMAT]:
        for name, pax_headers in [("./a", {}), ("é" * 80, {}), ("sparse", sparse_headers)]:
            entry, link = tarfile.TarInfo(name), tarfile.TarInfo("link")
            entry.size, entry.pax_headers = 4, pax_headers
            link.type, link.linkname = tarfile.LNKTYPE, name
            output = io.BytesIO()
            with tarfile.open(fileobj=output, mode="w", format=tar_format) as archive:
                archive.addfile(entry, io.BytesIO(b"data"))
                archive.addfile(link)
                size = archive.offset + 1024
            yield output.getvalue()[:size]


def make_format_seeds():
    """Yields the objects of a small real pool, and of each blob the manifest at its end."""
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), gc_grace="1s") as cluster,
    ):
        (writer,), _ = cluster.start_fleet(1, 1)
        store = cluster.store.make_s3_client()
        for index in range(600):
            files = make_part_files(str(index), size=100)
            writer.client.insert_part("events", f"p{index}", files, replace=[f"p{index - 20}"])
            if index % 200 != 1:
                continue
            writer.client.collect_garbage()
            writer.pause()
            for key in list(cluster.store.list_objects())[-40:]:
                try:
                    content = store.get_object(Bucket=BUCKET, Key=key)["Body"].read()
                except store.exceptions.NoSuchKey:
                    continue
                yield content[content.rfind(b"BLBP") :] if "/blobs/" in key else content
            writer.resume()


def start_fuzzer(name, seeds, seconds):
    directory = BIN_DIRECTORY.parent / "fuzz" / name
    (directory / "corpus").mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(seeds):
        content = seed.encode() if isinstance(seed, str) else seed
        (directory / "corpus" / f"seed-{index}").write_bytes(content)
    options = [f"-max_total_time={seconds}", "-max_len=8192", "-timeout=20", "-rss_limit_mb=4096"]
    with (directory / "log").open("w") as log:
        command = [BIN_DIRECTORY / f"{name}_fuzzer", *options, "corpus"]
        return subprocess.Popen(command, cwd=directory, stderr=log), directory / "log"


def run_fuzzers(seconds):
    seeds = {
        "format": make_format_seeds(),
        "tar": make_tar_seeds(),
        "text": TEXT_SEEDS,
        "sql": SQL_SEEDS,
        "s3_reply": S3_REPLY_SEEDS,
        "s3_request": S3_REQUEST_SEEDS,
    }
    runs = {name: start_fuzzer(name, inputs, seconds) for name, inputs in seeds.items()}
    for name, (process, log_path) in runs.items():
        line_count = 60 if process.wait() else 2
        lines = log_path.read_text(errors="replace").splitlines()
        print(f"=== {name}: exit status {process.returncode}", *lines[-line_count:], sep="\n")
    return any(process.returncode for process, _ in runs.values())


if __name__ == "__main__":
    sys.exit(run_fuzzers(int(sys.argv[1])))
