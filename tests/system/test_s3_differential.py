"""The same seeded operations give the same results and errors on the gateway and on MinIO."""

import hashlib
import random

import pyarrow.fs
import pytest
import s3fs
from botocore.exceptions import ClientError

from harness import BUCKET
from harness.s3_endpoint import S3Endpoint, run_rclone
from s3_support import MIB, get_body, list_keys, upload_parts

# MinIO stores keys as files, so no key is a directory of another, or has an empty component.
DIRECTORIES = ["", "d/", "d/e f/", "d-x/", "é+ü/", "100%/"]
NAMES = ["a", "a b", "a+b", "a%2Fb", "日本語", "q=1&r", "<x>'y'", "~$@,;", "#h", "z.txt"]
KEYS = [directory + name for directory in DIRECTORIES for name in NAMES]
LARGE_CONTENT = random.Random(0).randbytes(20 * MIB)


@pytest.fixture
def endpoints(start_cluster):
    gateway = S3Endpoint.from_gateway(start_cluster().start_member("writer", gateway=True))
    gateway.make_client().create_bucket(Bucket=BUCKET)
    return gateway, S3Endpoint.from_store(start_cluster(store="minio", initialize=False).store)


def record_outcome(function, *arguments):
    try:
        return "result", function(*arguments)
    except ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        return "error", status, error.response["Error"]["Code"]
    except OSError as error:
        return "error", type(error)


def read_bucket(endpoint):
    client = endpoint.make_client()
    return {key: hashlib.md5(get_body(client, key)).hexdigest() for key in list_keys(client)}


def compare_random_operations(endpoints, clients, make_operations, count):
    generator = random.Random(1)
    keys = generator.sample(KEYS, 16)
    outcome_kinds = set()
    for index in range(count):
        arguments = generator.sample(keys, 2)
        name, operation = generator.choice(list(make_operations(generator, *arguments).items()))
        actual, expected = (record_outcome(operation, client) for client in clients)
        assert actual == expected, (index, name, arguments)
        outcome_kinds.add(actual[0])
    assert outcome_kinds == {"result", "error"}
    assert read_bucket(endpoints[0]) == read_bucket(endpoints[1]) != {}


def summarize_reply(reply):
    names = ["ETag", "ContentLength", "ContentRange", "ContentType", "Metadata", "TagSet"]
    summary = {name: reply[name] for name in names if name in reply}
    if "Body" in reply:
        summary["Body"] = hashlib.md5(reply["Body"].read()).hexdigest()
    return summary


def make_boto3_operations(generator, key, other_key):
    bodies = [b"", b"x", b"0123456789"]
    body = generator.choice(bodies)
    etag = f'"{hashlib.md5(generator.choice(bodies)).hexdigest()}"'
    fields = generator.choice(
        [{}, {"Metadata": {"k": "v w"}}, {"ContentType": "text/csv"}, {"Tagging": "a=b%20c"}]
    )
    condition = generator.choice([{}, {"IfMatch": etag}, {"IfNoneMatch": etag}])
    byte_range = "bytes=" + generator.choice(["0-0", "2-5", "3-", "5-99", "10-"])
    listing = {
        "operation": generator.choice(["list_objects", "list_objects_v2"]),
        "page_size": generator.choice([1, 3, 1000]),
        "Prefix": key[: generator.randrange(4)],
        **generator.choice([{}, {"Delimiter": "/"}]),
    }
    source = {"CopySource": {"Bucket": BUCKET, "Key": other_key}}

    def call(method, **options):
        return lambda client: summarize_reply(
            getattr(client, method)(Bucket=BUCKET, Key=key, **options)
        )

    def delete_both(client):
        objects = [{"Key": key}, {"Key": other_key}]
        deleted = client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects})["Deleted"]
        return sorted(entry["Key"] for entry in deleted)

    # Its key is never a copy's source: the gateway's copy reads no bytes, so it keeps the ETag.
    def upload_multipart(client):
        name = f"multipart/{key}"
        client.complete_multipart_upload(**upload_parts(client, name, [b"part"], **fields))
        return summarize_reply(client.get_object(Bucket=BUCKET, Key=name, PartNumber=1))

    return {
        "put": call("put_object", Body=body, **fields),
        "create": call("put_object", Body=body, IfNoneMatch="*"),
        "multipart": upload_multipart,
        "get": call("get_object", **condition),
        "get_range": call("get_object", Range=byte_range),
        "head": call("head_object", **condition),
        "tags": call("get_object_tagging"),
        "copy": call("copy_object", **source),
        "copy_if": call("copy_object", **source, CopySourceIfMatch=etag),
        "delete": call("delete_object"),
        "delete_both": delete_both,
        "list": lambda client: list_keys(client, **listing),
        "list_after": lambda client: list_keys(client, StartAfter=other_key),
    }


def test_boto3(endpoints):
    clients = [endpoint.make_client() for endpoint in endpoints]
    compare_random_operations(endpoints, clients, make_boto3_operations, 500)


def make_s3fs_operations(generator, key, other_key):
    path, other_path = f"{BUCKET}/{key}", f"{BUCKET}/{other_key}"
    directory = path.rpartition("/")[0]
    body = generator.randbytes(generator.choice([0, 100]))
    return {
        "pipe": lambda client: client.pipe_file(path, body) and None,
        "touch": lambda client: client.touch(path) and None,
        "cat": lambda client: client.cat_file(path),
        "size": lambda client: client.size(path),
        "copy": lambda client: client.cp_file(path, other_path),
        "move": lambda client: client.mv(path, other_path),
        "remove": lambda client: client.rm_file(path),
        "isdir": lambda client: client.isdir(directory),
        "ls": lambda client: client.ls(directory),
        "find": lambda client: client.find(directory, withdirs=True),
        "glob": lambda client: client.glob(f"{BUCKET}/*/a*"),
        "mkdir": lambda client: client.mkdir("second"),
        "rmdir": lambda client: client.rmdir("second"),
        "exists": lambda client: client.exists("second"),
    }


def test_s3fs(endpoints):
    clients = [
        s3fs.S3FileSystem(
            endpoint_url=endpoint.url,
            key=endpoint.access_key,
            secret=endpoint.secret_key,
            use_listings_cache=False,
            skip_instance_cache=True,
        )
        for endpoint in endpoints
    ]
    compare_random_operations(endpoints, clients, make_s3fs_operations, 250)


def make_pyarrow_operations(generator, key, other_key):
    path, other_path = f"{BUCKET}/{key}", f"{BUCKET}/{other_key}"
    directory = path.rpartition("/")[0]
    body = generator.randbytes(generator.choice([0, 100]))
    selector = pyarrow.fs.FileSelector(directory, recursive=generator.random() < 0.5)

    def write_file(client):
        with client.open_output_stream(path) as stream:
            stream.write(body)

    def describe_files(files):
        return sorted((file.path, file.type, file.size) for file in files)

    return {
        "write": write_file,
        "read": lambda client: client.open_input_file(path).read(),
        "stat": lambda client: describe_files(client.get_file_info([path, directory])),
        "list": lambda client: describe_files(client.get_file_info(selector)),
        "copy": lambda client: client.copy_file(path, other_path),
        "move": lambda client: client.move(path, other_path),
        "delete": lambda client: client.delete_file(path),
        "create_directory": lambda client: client.create_dir(directory),
    }


def test_pyarrow(endpoints):
    clients = [
        pyarrow.fs.S3FileSystem(
            endpoint_override=endpoint.url,
            access_key=endpoint.access_key,
            secret_key=endpoint.secret_key,
            region="us-east-1",
        )
        for endpoint in endpoints
    ]
    compare_random_operations(endpoints, clients, make_pyarrow_operations, 200)


@pytest.fixture
def source_directory(tmp_path):
    for key, content in ({key: key.encode() for key in KEYS} | {"large": LARGE_CONTENT}).items():
        path = tmp_path / "source" / key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return tmp_path / "source"


@pytest.mark.long
def test_aws_cli(endpoints, source_directory, require_tool):
    root = f"s3://{BUCKET}"

    def run_commands(endpoint):
        for arguments in [
            ("sync", source_directory, f"{root}/1"),
            ("sync", f"{root}/1", f"{root}/2"),
            ("mv", f"{root}/2/large", f"{root}/moved é"),
            ("rm", "--recursive", f"{root}/1/d"),
        ]:
            endpoint.run_cli(require_tool("aws"), "s3", *arguments)
        return read_bucket(endpoint)

    actual, expected = map(run_commands, endpoints)
    assert actual == expected
    assert actual["moved é"] == hashlib.md5(LARGE_CONTENT).hexdigest()


def test_rclone(endpoints, source_directory):
    def run_commands(endpoint):
        root = endpoint.make_rclone_path(BUCKET)
        run_rclone("sync", "--s3-upload-cutoff", "5M", source_directory, f"{root}/1")
        run_rclone("copy", "--s3-copy-cutoff", "8M", f"{root}/1", f"{root}/2")
        run_rclone("move", f"{root}/2/d", f"{root}/3")
        run_rclone("touch", "--timestamp", "2020-01-02T03:04:05", f"{root}/1/a b")
        run_rclone("purge", f"{root}/1/d")
        listing = run_rclone("lsf", "--recursive", "--files-only", "--format", "psth", root)
        return sorted(listing.splitlines()), read_bucket(endpoint)

    actual, expected = map(run_commands, endpoints)
    assert actual == expected
    assert actual[1]["2/large"] == hashlib.md5(LARGE_CONTENT).hexdigest()
