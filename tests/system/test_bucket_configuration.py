"""Access policy, encryption, TLS, lifecycle rules and versioning of the bucket, on MinIO."""

import base64
import json

import boto3
import pytest

from harness import (
    ADMIN_ACCESS_KEY,
    BUCKET,
    POOL_PREFIX,
    POOL_URL,
    ROOT_DIRECTORY,
    SECRET_KEY,
    ServerProcess,
    make_part_files,
)
from harness.certificates import create_certificate
from pool_checks import assert_all_blobs_are_collected

FILES = make_part_files("bucket", size=3 * 2**20)
KMS_KEY_ID = "pool-key"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(store="minio", initialize=False)


def read_iam_policy():
    text = (ROOT_DIRECTORY / "packaging/iam-policy.json").read_text()
    return json.loads(text.replace("BUCKET", BUCKET).replace("PREFIX", POOL_PREFIX))


def assume_role(cluster, policy):
    """Returns the environment variables of temporary credentials that `policy` restricts."""
    session = boto3.Session(ADMIN_ACCESS_KEY, SECRET_KEY, region_name="us-east-1")
    credentials = session.client("sts", endpoint_url=cluster.store.url).assume_role(
        RoleArn="arn:aws:iam::000000000000:role/member",
        RoleSessionName="member",
        Policy=json.dumps(policy),
    )["Credentials"]
    return {
        "AWS_ACCESS_KEY_ID": credentials["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": credentials["SecretAccessKey"],
        "AWS_SESSION_TOKEN": credentials["SessionToken"],
    }


def run_init(cluster, **options):
    return cluster.run_cli("init", *cluster.pool_arguments, "--gc-grace", "1s", **options)


def insert_and_verify_part(cluster, **member_options):
    """Returns the writer, after a restarted follower has read its part from the store."""
    writer = cluster.start_member("writer", **member_options)
    reader = cluster.start_member("reader", follow=["writer"], **member_options)
    position = writer.client.insert_part("events", "p1", FILES).position
    reader.restart()
    assert reader.client.read_part("events", "p1", min_position=position) == FILES
    assert writer.client.request_json("POST", "/v1/fsck", deep="true")["problems"] == []
    return writer


def test_iam_policy_allows_every_request(cluster):
    policy = read_iam_policy()
    assert run_init(cluster, environment=assume_role(cluster, policy)).stderr == ""
    policy["Statement"] = [item for item in policy["Statement"] if item["Sid"] != "InitOnly"]
    credentials = assume_role(cluster, policy)
    assert run_init(cluster, environment=credentials).stderr.count("was not checked") == 4

    writer = insert_and_verify_part(cluster, environment=credentials)

    writer.client.drop_part("events", "p1")
    assert_all_blobs_are_collected(cluster, writer)
    assert writer.terminate() == 0
    assert credentials["AWS_SESSION_TOKEN"] not in writer.read_log()


def test_init_outside_the_permitted_prefix_names_the_refusal(cluster):
    cluster.pool_arguments = ["--pool", f"{POOL_URL}-2", "--endpoint", cluster.store.url]

    result = run_init(cluster, environment=assume_role(cluster, read_iam_policy()), check=False)

    assert result.returncode == 1 and "AccessDenied" in result.stderr


@pytest.mark.parametrize(
    "arguments", [["AES256"], ["aws:kms", "--kms-key-id", KMS_KEY_ID]], ids=lambda value: value[0]
)
def test_every_object_is_encrypted(cluster, arguments):
    master_key = base64.b64encode(bytes(32)).decode()
    cluster.store.kill()
    cluster.store.environment["MINIO_KMS_SECRET_KEY"] = f"{KMS_KEY_ID}:{master_key}"
    cluster.store.start()
    cluster.pool_arguments += ["--server-side-encryption", *arguments]
    run_init(cluster)

    insert_and_verify_part(cluster).client.collect_garbage()

    for member in cluster.members:
        assert member.terminate() == 0
    store = cluster.store.make_s3_client()
    headers = [store.head_object(Bucket=BUCKET, Key=key) for key in cluster.store.list_objects()]
    assert {header.get("ServerSideEncryption") for header in headers} == {arguments[0]}


def test_store_behind_tls_needs_a_trusted_certificate(cluster):
    certificate, _ = create_certificate(cluster.directory / "minio-certs")
    cluster.store.kill()
    # Minio.start polls over plain HTTP. `init` must wait for the store by itself.
    ServerProcess.start(cluster.store)
    untrusted_arguments = [
        "--pool",
        POOL_URL,
        "--endpoint",
        f"https://{cluster.store.port.address}",
    ]
    cluster.pool_arguments = [*untrusted_arguments, "--endpoint-ca-file", certificate]
    run_init(cluster)

    insert_and_verify_part(cluster)

    refused = cluster.run_cli("init", *untrusted_arguments, check=False)
    assert refused.returncode == 1 and "certificate" in refused.stderr


def test_init_refuses_only_a_lifecycle_rule_that_expires_pool_objects(cluster):
    def set_expiration_rule(prefix):
        rule = {"ID": "cleanup", "Status": "Enabled", "Expiration": {"Days": 30}}
        cluster.store.make_s3_client().put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule | {"Filter": {"Prefix": prefix}}]}
        )

    for prefix in ["", POOL_PREFIX[:2], f"{POOL_PREFIX}/blobs/"]:
        set_expiration_rule(prefix)
        result = run_init(cluster, check=False)
        assert result.returncode == 1 and 'id="cleanup" would expire' in result.stderr
    assert cluster.store.list_objects() == {}
    set_expiration_rule(f"{POOL_PREFIX}-logs/")
    assert run_init(cluster).stderr == ""


def test_init_refuses_a_default_object_lock_retention(cluster):
    store = cluster.store.make_s3_client()
    store.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
    store.put_object_lock_configuration(
        Bucket="locked", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
    )
    cluster.pool_arguments = ["--pool", "s3://locked/pool", "--endpoint", cluster.store.url]

    result = run_init(cluster, check=False)

    assert result.returncode == 1 and "Object Lock retention with mode=GOVERNANCE" in result.stderr
    assert "Versions" not in store.list_object_versions(Bucket="locked")


def test_versioned_bucket_works_and_init_states_its_cost(cluster):
    cluster.store.make_s3_client().put_bucket_versioning(
        Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"}
    )

    assert "remain billed" in run_init(cluster).stderr

    writer = insert_and_verify_part(cluster)
    writer.client.drop_part("events", "p1")
    assert_all_blobs_are_collected(cluster, writer)
