// Executes the requests of clickhouse_clients.py with @clickhouse/client, at the URL in argv[2].

import { createInterface } from "node:readline";
import { createClient } from "@clickhouse/client";

const client = createClient({ url: process.argv[2], request_timeout: 300_000 });
const format = "JSONCompactEachRow";

async function executeRequest({ query, table, rows, settings }) {
  if (table) {
    await client.insert({ table, values: rows, format, clickhouse_settings: settings });
    return [];
  }
  const result = await client.query({ query, format });
  return result.json();
}

for await (const line of createInterface({ input: process.stdin })) {
  const reply = await executeRequest(JSON.parse(line)).then(
    (rows) => ({ rows }),
    (error) => ({ error: `${error.type}: ${error.message}` }),
  );
  console.log(JSON.stringify(reply));
}
await client.close();
