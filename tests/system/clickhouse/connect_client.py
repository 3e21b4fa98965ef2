"""Executes the requests of clickhouse_clients.py with clickhouse-connect, at the URL in argv[1]."""

import json
import sys

import clickhouse_connect
from clickhouse_connect.driver.exceptions import ClickHouseError


def execute_request(client, request):
    if "table" in request:
        client.insert(
            request["table"], request["rows"], request["columns"], settings=request["settings"]
        )
        return []
    return client.query(request["query"]).result_rows


def main():
    # A session would refuse a retry while the lost request still runs.
    client = clickhouse_connect.get_client(dsn=sys.argv[1], autogenerate_session_id=False)
    for line in sys.stdin:
        try:
            reply = {"rows": execute_request(client, json.loads(line))}
        except ClickHouseError as error:
            reply = {"error": str(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
