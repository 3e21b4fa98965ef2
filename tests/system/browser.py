"""Headless Chromium, driven by the DevTools protocol over a pipe."""

import json
import os
import subprocess

from harness import wait_until

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --no-proxy-server --remote-debugging-pipe"""


class Browser:
    """A context manager with one tab. `errors` collects its exceptions and policy violations."""

    def __init__(self, program, profile_directory):
        flags = [*FLAGS.split(), f"--user-data-dir={profile_directory}"]
        flags.append("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        if os.geteuid() == 0:
            flags.append("--no-sandbox")
        # Chromium reads commands from descriptor 3, and writes replies to descriptor 4.
        self._process = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 > /dev/null 2>&1', "sh", program, *flags],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._received = b""
        self._session = {}
        self.errors = []

    def __enter__(self):
        target = self.call_method("Target.createTarget", url="about:blank")
        self._session = self.call_method("Target.attachToTarget", **target, flatten=True)
        self.call_method("Runtime.enable")
        self.call_method("Log.enable")
        return self

    def __exit__(self, *exception_info):
        # Chromium exits when its command pipe closes.
        self._process.communicate(timeout=60)

    def call_method(self, method, **parameters):
        command = {"id": 1, "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(command).encode() + b"\0")
        self._process.stdin.flush()
        while "id" not in (message := self._read_message()):
            source = message["params"].get("entry", {}).get("source")
            if message["method"] == "Runtime.exceptionThrown" or source == "security":
                self.errors.append(message["params"])
        assert "error" not in message, message
        return message["result"]

    def open_page(self, url):
        self.call_method("Page.navigate", url=url)
        self.wait_for_value("document.readyState == 'complete' && location.protocol == 'http:'")

    def evaluate_script(self, script):
        reply = self.call_method(
            "Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True
        )
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def wait_for_value(self, script):
        return wait_until(lambda: self.evaluate_script(script), f"the page has {script}")

    def wait_for_text(self, selector, text):
        """Waits until the element is visible and contains `text`."""
        element = f"document.querySelector({json.dumps(selector)})"
        self.wait_for_value(
            f"{element}?.checkVisibility() && {element}.innerText.includes({json.dumps(text)})"
        )

    def _read_message(self):
        while b"\0" not in self._received:
            block = self._process.stdout.read1()
            assert block, "Chromium has exited"
            self._received += block
        message, self._received = self._received.split(b"\0", 1)
        return json.loads(message)
