"""The configuration file of `blobpool serve`."""

import json
import subprocess

import pytest

from harness import BIN_DIRECTORY, POOL_URL, make_environment
from raw_api import send_request

CONFIGURATION = """\
# A replica.
pool = "s3://bucket/pool"
member = "réplica 1"
state-directory = "state directory"
follow = ["writer-0", "writer-1:events_*"]
cache-size = "1.5GiB"
memory_limit = 1_000_000_000
no-gc = true
token = ["old-token", "new-token"]
read-only-token = "dashboard-token"
gateway-listen = "127.0.0.1:0"

[[gateway-keys]]
access-key = "reports"
secret-key = "reports-secret"
read-only = true
"""


@pytest.fixture
def check_configuration(tmp_path):
    def check(text, *arguments):
        path = tmp_path / "member.toml"
        path.write_bytes(text.encode())
        command = [BIN_DIRECTORY / "blobpool", "serve", "--check", "--json", "--config", path]
        return subprocess.run(
            [*command, *arguments], env=make_environment({}), capture_output=True, text=True
        )

    return check


@pytest.mark.parametrize(
    "text",
    [CONFIGURATION, "\ufeff" + CONFIGURATION.replace("\n", "\r\n")],
    ids=["plain", "Windows"],
)
def test_every_kind_of_value_is_read(check_configuration, text):
    assert json.loads(check_configuration(text).stdout) == {
        "pool": "s3://bucket/pool",
        "member": "réplica 1",
        "listen": "127.0.0.1:7070",
        "gateway_listen": "127.0.0.1:0",
        "sql_listen": "",
        "mount": "",
        "clickhouse_url": "",
        "state_directory": "state directory",
        "follow": ["writer-0", "writer-1:events_*"],
        "cache_size": 3 * 2**29,
        "memory_limit": 10**9,
        "is_gc_enabled": False,
        "token_count": 2,
        "read_only_token_count": 1,
        "gateway_key_count": 1,
    }


def test_flags_override_the_file(check_configuration):
    text = CONFIGURATION.replace("no-gc = true", "no-gc = false")
    options = json.loads(check_configuration(text, "--member", "m", "--follow", "w").stdout)
    assert (options["member"], options["follow"], options["is_gc_enabled"]) == ("m", ["w"], True)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ('"writer-0", "writer-1', '"writer-0, writer-1', "is not one rule"),
        ("1:events", "1: events", "is not one rule"),
        ('"state directory"', '"~/state"', "member.toml:4: state-directory="),
        ('"1.5GiB"', "1.5GiB", 'such as cache-size = "10GiB"'),
        ("no-gc", "check", 'unknown key "check"'),
        ('"dashboard-token"', '" "', "a token is blank"),
        ("cache-size", "cach-size", 'member.toml:6: unknown key "cach-size"'),
        ('"1.5GiB"', '"much"', "member.toml:6: --cache-size: expected a size"),
        ('"1.5GiB"', "1.5GiB", "member.toml:6"),
        ("no-gc = true", 'no-gc = "perhaps"', "member.toml:8"),
        ("no-gc = true", "memory-limit = 5", "set twice"),
        ('"réplica 1"', '["a", "b"]', "member.toml:3"),
        ('member = "réplica 1"', "", "--member is required"),
        ('"state directory"', '""', "--state-directory is required"),
        ('"s3://bucket/pool"', '"bucket/pool"', "s3://"),
        ('"writer-0"', '"réplica 1"', "cannot follow itself"),
        ('"writer-0"', '":events"', "MEMBER[:TABLE_GLOB]"),
        ('"dashboard-token"', '""', "non-empty"),
        ('"dashboard-token"', '"old-token"', "also a full-access token"),
        ('"dashboard-token"', "dashboard-token", "member.toml:10"),
        ('"dashboard-token"', "true-dashboard-token", "member.toml:10"),
        ("read-only = true", "readonly = true", 'member.toml:16: "readonly"'),
        ('secret-key = "reports-secret"', "", "secret key"),
        ("no-gc = true", 'mount-user = "no such user"', 'mount_user="no such user" does not exist'),
        ("no-gc = true", 'tls-key = "key.pem"', "--tls-certificate"),
        ("# A replica.", "[serve]", '"serve"'),
    ],
)
def test_mistakes_are_named_without_secrets(check_configuration, old, new, cause):
    result = check_configuration(CONFIGURATION.replace(old, new))
    assert result.returncode == 2 and cause in result.stderr, result.stderr
    assert not any(secret in result.stderr for secret in ["old-token", "dashboard", "reports-"])


def test_member_runs_from_the_file_alone(cluster, tmp_path):
    member = cluster.create_member("writer")
    settings = {
        "pool": POOL_URL,
        "endpoint": cluster.store.url,
        "member": "writer",
        "listen": member.port.address,
        "state_directory": str(member.state_directory),
        "token": "file-token",
    }
    path = tmp_path / "member.toml"
    path.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()))
    member.command = [BIN_DIRECTORY / "blobpool", "serve", "--config", path]
    member.start()

    assert member.make_client(token="file-token").insert_part("t", "p", {"a": b"1"}).position
    assert send_request(member, "GET", "/v1/tables").status == 401
