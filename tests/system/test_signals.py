"""SIGHUP reloads the configuration, and SIGTERM waits for multipart uploads and nothing hung."""

import json
import re
import signal
from pathlib import Path

import psutil
import pytest
import urllib3

from blobpool import Client
from harness import BUCKET, make_s3_client, wait_until
from harness.certificates import create_certificate
from raw_api import send_request
from s3_support import MIB, expect_s3_error, get_body, put_body, upload_parts

GATEWAY_KEY = '[[gateway-keys]]\naccess-key = "{0}"\nsecret-key = "{0}-secret"\n'


@pytest.fixture
def config_path(tmp_path):
    return tmp_path / "blobpool.toml"


def reload_member(member):
    """Returns the log line that reports the outcome."""

    def list_outcomes():
        return re.findall(r".*(?:configuration_reloaded|reload_failed).*", member.read_log())

    previous_count = len(list_outcomes())
    member.send_signal(signal.SIGHUP)
    return wait_until(lambda: list_outcomes()[previous_count:], "the member has reloaded")[0]


def is_token_accepted(member, token):
    headers = {"Authorization": f"Bearer {token}"}
    return send_request(member, "GET", "/v1/tables", headers=headers).status == 200


def get_follows(member):
    return member.client.request_json("GET", "/v1/follows")["follows"]


def test_sighup_replaces_tokens_and_gateway_keys(cluster, config_path):
    config_path.write_text('token = "old"\n' + GATEWAY_KEY.format("old"))
    member = cluster.start_member(
        "writer",
        gateway=True,
        arguments=["--config", config_path, "--json"],
        environment={"BLOBPOOL_TOKEN": "environment"},
    )
    old_gateway = make_s3_client(member.gateway_url, "old", "old-secret")
    put_body(old_gateway, "key")
    assert is_token_accepted(member, "old")

    config_path.write_text('token = "new "\ncache-size = "1GiB"\n' + GATEWAY_KEY.format("new"))
    assert "configuration_reloaded" in reload_member(member)
    assert not is_token_accepted(member, "old")
    assert is_token_accepted(member, "new")
    assert is_token_accepted(member, "environment")
    assert get_body(make_s3_client(member.gateway_url, "new", "new-secret"), "key") == b"body"
    with expect_s3_error(403, "InvalidAccessKeyId"):
        get_body(old_gateway, "key")
    assert 'only a restart applies the change of keys=cache-size"' in member.read_log()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('token = "new"\nfollow = [', "blobpool.toml:2"),
        ('token = "new"\nfolow = ["a"]', "unknown key"),
        ('token = "new"\nfollow = ["writer"]', "writer"),
        ('token = "new"\ntls-key = "a"\ntls-certificate = "b"', "needs a restart"),
        ("", "removing every token"),
        (None, "does not exist"),
    ],
)
def test_invalid_file_keeps_the_previous_settings(cluster, config_path, text, cause):
    config_path.write_text('token = "old"')
    member = cluster.create_member("writer", arguments=["--config", config_path])
    member.start()
    member.wait_until_listening()
    wait_until(lambda: is_token_accepted(member, "old"), "the member is live")
    config_path.unlink()
    if text is not None:
        config_path.write_text(text)
    outcome = reload_member(member)
    assert "reload_failed" in outcome
    assert cause in outcome
    assert is_token_accepted(member, "old")
    assert not is_token_accepted(member, "new")


def test_sighup_replaces_the_certificate_unless_it_is_invalid(cluster, tmp_path):
    certificate, key = create_certificate(tmp_path / "served")
    old_certificate = tmp_path / "old.pem"
    old_certificate.write_bytes(Path(certificate).read_bytes())
    arguments = ["--tls-certificate", certificate, "--tls-key", key]
    member = cluster.create_member("writer", gateway=True, arguments=arguments)
    member.start()
    url = f"https://{member.port.address}"
    connected_client = Client(url, ca_file=str(old_certificate))
    assert connected_client.list_tables() == []

    new_certificate, new_key = create_certificate(tmp_path / "new")
    Path(new_certificate).replace(certificate)
    assert "reload_failed" in reload_member(member)
    assert Client(url, ca_file=str(old_certificate)).list_tables() == []

    Path(new_key).replace(key)
    assert "configuration_reloaded" in reload_member(member)
    assert Client(url, ca_file=certificate).list_tables() == []
    gateway_url = member.gateway_url.replace("http", "https")
    assert urllib3.PoolManager(ca_certs=certificate).request("GET", gateway_url).status == 403
    assert connected_client.list_tables() == []
    with pytest.raises(urllib3.exceptions.SSLError):
        urllib3.PoolManager(ca_certs=str(old_certificate)).request("GET", url, retries=False)


def test_sighup_applies_the_difference_of_the_follow_rules(cluster, member, config_path):
    position = member.client.insert_part("events", "p", {"a": b"1"}).position
    config_path.write_text('follow = ["removed"]')
    reader = cluster.start_member("reader", arguments=["--config", config_path])
    assert send_request(reader, "POST", "/v1/follows", {"follows": ["manual"]}).status == 200

    config_path.write_text('follow = ["writer"]')
    reload_member(reader)
    wait_until(lambda: get_follows(reader) == ["manual", "writer"], "the rules have changed")
    assert reader.client.read_part("events", "p", min_position=position) == {"a": b"1"}

    config_path.write_text("")
    reader.restart()
    assert get_follows(reader) == ["manual"]


def test_standby_takes_over_with_its_reloaded_follow_rules(cluster, member, config_path):
    member.client.insert_part("events", "p", {"a": b"1"})
    config_path.write_text('follow = ["writer"]')
    holder = cluster.start_member("reader")
    standby = cluster.start_member("reader", arguments=["--config", config_path], state="standby")
    config_path.write_text('follow = ["writer:other"]')
    reload_member(standby)
    wait_until(lambda: get_follows(standby) == ["writer:other"], "the standby has the rules")
    holder.terminate()
    standby.wait_until_live()
    assert get_follows(standby) == ["writer:other"]
    assert standby.client.list_tables() == []


def test_sigterm_lets_a_multipart_upload_finish(cluster):
    member = cluster.start_member("writer", gateway=True, arguments=["--drain-timeout", "10m"])
    client = member.make_gateway_client(retries={"total_max_attempts": 1})
    completion = upload_parts(client, "key", [b"1" * 5 * MIB])
    upload = {name: completion[name] for name in ("Bucket", "Key", "UploadId")}
    member.send_signal(signal.SIGTERM)
    wait_until(lambda: send_request(member, "GET", "/readyz").status == 503, "the member drains")

    with expect_s3_error(503):
        client.create_multipart_upload(Bucket=BUCKET, Key="other")
    etag = member.make_gateway_client().upload_part(**upload, PartNumber=2, Body=b"2")["ETag"]
    completion["MultipartUpload"]["Parts"].append({"PartNumber": 2, "ETag": etag})
    client.complete_multipart_upload(**completion)
    assert member.wait_for_exit() == 0
    member.restart()
    assert get_body(member.make_gateway_client(), "key") == b"1" * 5 * MIB + b"2"


def test_abandoned_multipart_upload_ends_with_the_drain_timeout(cluster):
    member = cluster.start_member("writer", gateway=True, arguments=["--drain-timeout", "1s"])
    upload_parts(member.make_gateway_client(), "key", [b"1"])
    assert member.terminate() == 0
    assert "drain_timed_out" in member.read_log()


@pytest.mark.parametrize("is_terminated", [False, True])
def test_hung_credential_process_blocks_neither_refresh_nor_exit(cluster, tmp_path, is_terminated):
    pid_path, script_path, profile_path = (tmp_path / name for name in ("pid", "script", "config"))
    member = cluster.create_member("writer", environment={"AWS_CONFIG_FILE": str(profile_path)})
    credentials = {
        "Version": 1,
        "AccessKeyId": member.environment.pop("AWS_ACCESS_KEY_ID"),
        "SecretAccessKey": member.environment.pop("AWS_SECRET_ACCESS_KEY"),
    }
    pid_path.touch()
    script_path.write_text(
        f"[ -s {pid_path} ] || {{ echo $$ > {pid_path}; exec sleep 300; }}\n"
        f"echo '{json.dumps(credentials)}'\n"
    )
    profile_path.write_text(f"[default]\ncredential_process = sh '{script_path}' # a comment\n")
    member.start()
    hung_process = psutil.Process(int(wait_until(pid_path.read_text, "the command hangs")))
    if is_terminated:
        assert member.terminate() == 0
    else:
        member.wait_until_live()

    def has_command_ended():
        try:
            return hung_process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_command_ended, "the command is killed")
