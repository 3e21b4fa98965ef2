"""Runs the main job of blobpool on a temporary local cluster."""

import argparse
import tempfile
import time
from pathlib import Path

from demo.display import print_heading, print_result
from demo.scenario import LEASE_TTL_SECONDS, Scenario
from harness import Cluster


def main() -> None:
    parser = argparse.ArgumentParser(prog="blobpool-demo", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the output of generate_data.py")
    data_directory = parser.parse_args().data_directory
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="blobpool-demo-") as directory,
        Cluster(
            Path(directory), latency="s3", lease_ttl=f"{LEASE_TTL_SECONDS}s", gc_grace="1s"
        ) as cluster,
    ):
        Scenario(cluster, data_directory).run()
        statistics = cluster.emulator.get_statistics()
    print_heading(f"Finished in {time.monotonic() - start_time:.0f} s")
    print_result("bucket requests", f"{sum(statistics['requests'].values()):,}")
    print_result("their price on S3", f"${statistics['cost_usd']:.4f}")


if __name__ == "__main__":
    main()
