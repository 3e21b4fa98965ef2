"""Fills a namespace with many refs, without a member."""

import subprocess

from harness import BIN_DIRECTORY, Cluster, make_environment


def fill_refs(cluster: Cluster, member_name: str, ref_count: int, table_count: int) -> None:
    command = [
        *(str(BIN_DIRECTORY / "fill-refs"), *cluster.pool_arguments, "--member", member_name),
        *("--ref-count", str(ref_count), "--table-count", str(table_count)),
    ]
    subprocess.run(command, env=make_environment(cluster.store.get_credentials()), check=True)
