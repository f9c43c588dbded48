"""A small S3 store on loopback, in memory, with quirks that real ones have. It checks no signature."""

import http.server
import threading
import urllib.parse
from typing import Any

ENTRY = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-04T12:00:00Z</LastModified></Contents>"


class ObjectStore(http.server.ThreadingHTTPServer):
    """It has one bucket, at `url`."""

    def __init__(self, end_of_listing: str = "") -> None:
        """`end_of_listing` is what the last page has where the others have their token."""
        super().__init__(("127.0.0.1", 0), Request)
        self.url, self.end_of_listing = f"http://127.0.0.1:{self.server_port}/grid", end_of_listing
        self.objects: dict[str, bytes] = {}
        self.listings = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def named(self, start: str) -> list[str]:
        return sorted(key for key in list(self.objects) if key.split("/", 1)[1].startswith(start))


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: ObjectStore

    def log_message(self, format: str, *arguments: Any) -> None:
        pass

    def parse_request(self) -> bool:
        understood = super().parse_request()
        url = urllib.parse.urlsplit(self.path)
        self.key = urllib.parse.unquote(url.path).partition("/grid/")[2]
        self.query = dict(urllib.parse.parse_qsl(url.query))
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        return understood

    def answer(self, status: int, body: bytes = b"", content_range: str | None = None) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", "Mon, 04 Jan 2027 12:00:00 GMT")
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_PUT(self) -> None:
        self.server.objects[self.key] = self.body
        self.answer(200)

    def do_DELETE(self) -> None:
        self.server.objects.pop(self.key, None)
        self.answer(204)

    def do_GET(self) -> None:
        if not self.key:
            self.answer(200, self.listing().encode())
        elif (whole := self.server.objects.get(self.key)) is None:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif "Range" not in self.headers:
            self.answer(200, whole)
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.answer(206, whole[first : last + 1], f"bytes {first}-{min(last, len(whole) - 1)}/{len(whole)}")

    do_HEAD = do_GET

    def listing(self) -> str:
        self.server.listings += 1
        objects = dict(self.server.objects)
        after, prefix = self.query.get("continuation-token", ""), self.query.get("prefix", "")
        keys = sorted(key for key in objects if key.startswith(prefix) and key > after)
        page, more = keys[:1000], len(keys) > 1000
        entries = "".join(ENTRY.format(key, len(objects[key])) for key in page)
        end = f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if more else self.server.end_of_listing
        return f"<ListBucketResult>{entries}<IsTruncated>{str(more).lower()}</IsTruncated>{end}</ListBucketResult>"
