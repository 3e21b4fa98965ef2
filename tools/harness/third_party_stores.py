"""Single-node S3 servers of other projects, whose programs must be in PATH."""

import json
import subprocess
import uuid
from pathlib import Path

import urllib3

from harness.process import ReservedPort, ServerProcess
from harness.stores import ADMIN_ACCESS_KEY, BUCKET, SECRET_KEY, Store
from harness.waiting import wait_until


class ThirdPartyStore(Store):
    """All clients share one access key."""

    def __init__(self, log_path: Path, data_directory: Path) -> None:
        super().__init__(log_path)
        data_directory.mkdir(exist_ok=True)
        self._directory = data_directory
        self._internal_ports: list[ReservedPort] = []
        self._configure_server()

    def get_credentials(self, access_key: str = ADMIN_ACCESS_KEY) -> dict[str, str]:
        return super().get_credentials(ADMIN_ACCESS_KEY)

    def start(self) -> None:
        """Returns when the bucket accepts requests."""
        super().start()
        self._wait_until_ready()
        client = self.make_s3_client(retries={"max_attempts": 8})
        if not client.list_buckets()["Buckets"]:
            client.create_bucket(Bucket=BUCKET)
        # The first write allocates the store's volumes or pools.
        client.put_object(Bucket=BUCKET, Key="ready", Body=bytes(4096))
        client.delete_object(Bucket=BUCKET, Key="ready")

    def close(self) -> None:
        super().close()
        for port in self._internal_ports:
            port.close()

    def _configure_server(self) -> None:
        raise NotImplementedError

    def _wait_until_ready(self) -> None:
        self.wait_until_listening()

    def _reserve_port(self) -> int:
        self._internal_ports.append(ReservedPort())
        return self._internal_ports[-1].number


class Minio(ThirdPartyStore):
    def _configure_server(self) -> None:
        self.command = [
            *("minio", "server", "--address", self.port.address),
            *("--certs-dir", self._directory.with_name("minio-certs")),
            self._directory,
        ]
        self.environment = {
            "MINIO_ROOT_USER": ADMIN_ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }

    def _wait_until_ready(self) -> None:
        # A connection proves nothing: MinIO first listens for a moment, to test the port.
        def is_ready() -> bool:
            self.require_running()
            try:
                return (
                    urllib3.request("GET", f"{self.url}/minio/health/cluster", retries=False).status
                    == 200
                )
            except urllib3.exceptions.HTTPError:
                return False

        wait_until(is_ready, "MinIO is ready")


class SeaweedFs(ThirdPartyStore):
    def _configure_server(self) -> None:
        identity = {
            "name": ADMIN_ACCESS_KEY,
            "credentials": [{"accessKey": ADMIN_ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "List", "Write"],
        }
        identities_path = self._directory / "identities.json"
        identities_path.write_text(json.dumps({"identities": [identity]}))
        port_flags = [
            f"-{server}.{name}"
            for server in ("master", "volume", "filer")
            for name in ("port", "port.grpc")
        ]
        self.command = [
            *("weed", "-logtostderr", "server", f"-dir={self._directory}"),
            *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"),
            *("-master.volumeSizeLimitMB=256", "-volume.max=100"),
            *("-s3", f"-s3.port={self.port.number}", "-s3.port.iceberg=0"),
            f"-s3.config={identities_path}",
            *(f"{flag}={self._reserve_port()}" for flag in [*port_flags, "-s3.port.grpc"]),
        ]


class CephRgw(ThirdPartyStore):
    """The gateway, with one monitor and one OSD that keeps the objects in memory."""

    def _configure_server(self) -> None:
        self._cluster_id = str(uuid.uuid4())
        self._monitor_address = f"v2:127.0.0.1:{self._reserve_port()}"
        self._daemons: list[ServerProcess] = []
        settings = {
            "fsid": self._cluster_id,
            "mon_host": self._monitor_address,
            **dict.fromkeys(("public_addr", "cluster_addr"), "127.0.0.1"),
            **{f"auth_{role}_required": "none" for role in ("cluster", "service", "client")},
            **{f"{name}_data": self._directory / name for name in ("mon", "osd", "rgw")},
            **dict.fromkeys(("run_dir", "crash_dir"), self._directory),
            **dict.fromkeys(("admin_socket", "log_file", "mon_cluster_log_file"), '""'),
            "ms_mon_client_mode": "crc",
            "mon_data_avail_crit": 0,
            "paxos_propose_interval": 0.01,
            "osd_objectstore": "memstore",
            "memstore_device_bytes": 16 * 2**30,
            "osd_crush_chooseleaf_type": 0,
            "osd_pool_default_size": 1,
            "osd_pool_default_pg_num": 4,
            "rgw_frontends": f"beast endpoint={self.port.address} tcp_nodelay=1",
        }
        lines = [f"{name} = {value}\n" for name, value in settings.items()]
        (self._directory / "ceph.conf").write_text("".join(["[global]\n", *lines]))
        self.command = self._make_command("radosgw -d")

    def start(self) -> None:
        if not self._daemons:
            self._start_rados()
        super().start()

    def close(self) -> None:
        super().close()
        for daemon in self._daemons:
            daemon.close()

    def _start_rados(self) -> None:
        map_path = self._directory / "monmap"
        address = f"[{self._monitor_address}]"
        self._run_tool(
            f"monmaptool --create --fsid {self._cluster_id} --addv a {address}", map_path
        )
        self._run_tool("ceph-mon --id a --mkfs --monmap", map_path)
        self._start_daemon("ceph-mon", "a")
        (self._directory / "osd").mkdir()
        self._run_tool("ceph osd create")
        self._run_tool("ceph-osd --id 0 --mkfs")
        self._start_daemon("ceph-osd", "0")
        keys = f"--access-key {ADMIN_ACCESS_KEY} --secret-key {SECRET_KEY}"
        self._run_tool(f"radosgw-admin user create --uid admin --display-name admin {keys}")

    def _make_command(self, words: str, *paths: Path) -> list[str | Path]:
        return [*words.split(), *paths, "--conf", self._directory / "ceph.conf"]

    def _run_tool(self, words: str, *paths: Path) -> None:
        with self.log_path.open("ab") as log:
            command = self._make_command(words, *paths)
            subprocess.run(command, stdout=log, stderr=log, check=True, timeout=120)

    def _start_daemon(self, program: str, daemon_id: str) -> None:
        daemon = ServerProcess(self._directory / f"{program}.log")
        daemon.command = self._make_command(f"{program} -d --id {daemon_id}")
        self._daemons.append(daemon)
        daemon.start()


THIRD_PARTY_STORES: dict[str, type[ThirdPartyStore]] = {
    "minio": Minio,
    "ceph": CephRgw,
    "seaweedfs": SeaweedFs,
}
