// Runs embedded ClickHouse. Reads one JSON string with a statement per line of standard input, and
// writes one JSON line per statement: {"output", "seconds"} or {"error"}.
//
// Usage: node session.js STATE_DIRECTORY CONFIGURATION_FILE
const readline = require("node:readline");
const { Session } = require("chdb");

const [stateDirectory, configurationFile] = process.argv.slice(2);
const session = new Session(stateDirectory, {
  connectionArgs: [`--config-file=${configurationFile}`],
});

function runStatement(statement) {
  const start = performance.now();
  try {
    const output = session.query(statement, "JSONCompactEachRow");
    return { output, seconds: (performance.now() - start) / 1000 };
  } catch (error) {
    return { error: error.message };
  }
}

readline
  .createInterface({ input: process.stdin })
  .on("line", (line) => console.log(JSON.stringify(runStatement(JSON.parse(line)))))
  .on("close", () => session.close());
