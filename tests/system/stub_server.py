"""An HTTP server in a thread, for peers that misbehave in ways that the emulator does not."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class StubHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def read_body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_reply(self, status, body=b"", headers=None):
        self.send_response_only(status)
        defaults = {"Date": self.date_time_string(), "Content-Length": len(body)}
        for name, value in (defaults | (headers or {})).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@contextmanager
def run_stub_server(handle_request):
    """Yields the URL of a server that calls `handle_request` with a StubHandler."""
    methods = {f"do_{name}": handle_request for name in ("GET", "HEAD", "PUT", "POST", "DELETE")}
    handler_type = type("Handler", (StubHandler,), methods)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_type) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
