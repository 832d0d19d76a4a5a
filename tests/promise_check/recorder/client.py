"""One ranch's API client. Each attempt goes to a random URL."""

import time
import uuid

RETRY_INTERVAL_S = 0.7
RETRY_TIMEOUT_S = 180


class RanchClient:
    def __init__(self, run, ranch, name):
        self.run, self.ranch, self.name, self.generator = run, ranch, name, run.create_generator(name)
        # The number of attempts depends on timing, so they must not consume `generator`.
        self._attempt_generator = run.create_generator(f"{name} attempts")
        self.saved_requests = []

    def write_record(self, kind, **fields):
        self.run.write_record(kind, self.ranch.ranch_id, **fields)

    def choose_url(self):
        return self._attempt_generator.choice(self.run.deployment.list_api_urls())

    def send_request(self, method, path, body=None, headers=None, token=None, timeout_s=6):
        return self.ranch.send_request(method, path, body, headers, self.choose_url(), token, timeout_s)

    def call_api(self, method, path, body=None):
        """Send a request that must succeed, without recording it."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        status, response = repeat_until_decided(lambda: self.send_request(method, path, body, headers))
        assert status < 300, f"{method} {path}: status {status}: {response}"
        return response

    def send_operation(self, name, method, path, body=None, **target):
        """Return the response if the operation was saved. `target` has what the model needs of `path`."""
        request = {"method": method, "path": path, "body": body, "key": uuid.uuid4().hex}
        first_sent_at, generator = time.time(), self._attempt_generator

        def send_attempt_and_copy():
            sent_at = time.time()
            if generator.random() < 0.3:
                delay_s = generator.choice((0, 0, generator.uniform(0, 30)))
                self.run.start_thread(self.send_attempt, request, sent_at, 60, delay_s=delay_s)
            return self.send_attempt(request, sent_at)

        status, response = repeat_until_decided(send_attempt_and_copy)
        outcome = {"status": status, "response": response, "sent_at": first_sent_at}
        self.write_record("operation", name=name, target=target, **request, **outcome)
        if status >= 300:
            return None
        self.saved_requests.append((request, response))
        return response

    def send_reviewed_operation(self, name, method, path, body=None, **target):
        """Send a dry run and then the operation, with `expected_changes` if the dry run has succeeded."""
        status, response = repeat_until_decided(
            lambda: self.send_request(method, f"{path}?dry_run=true", body)
        )
        if status == 200:
            path += f"?expected_changes={response['changes']['digest']}"
            self.write_record("review", path=path, changes=response["changes"])
        return self.send_operation(name, method, path, body, **target)

    def send_attempt(self, request, sent_at, timeout_s=6):
        headers = {"Idempotency-Key": request["key"], "Attempt-Time": str(sent_at)}
        status, response, response_headers = self.send_request(
            request["method"], request["path"], request["body"], headers, timeout_s=timeout_s
        )
        document = response if isinstance(response, dict) else {}
        self.write_record(
            "attempt",
            key=request["key"],
            sent_at=sent_at,
            status=status,
            code=document.get("code"),
            change_id=self.get_change_id(document),
            retry_after=response_headers.get("Retry-After"),
        )
        return status, response

    def get_change_id(self, document):
        return document.get("changes", {}).get("id")

    def list_all_items(self, path):
        page = self.call_api("GET", f"{path}?limit=200")
        items = page["items"]
        while page["next_cursor"]:
            page = self.call_api("GET", f"{path}?limit=200&cursor={page['next_cursor']}")
            items += page["items"]
        return items


def repeat_until_decided(send_attempt):
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while not 0 < (result := send_attempt())[0] <= 500:
        assert time.monotonic() < deadline, f"no decision within {RETRY_TIMEOUT_S} s: {result}"
        time.sleep(RETRY_INTERVAL_S)
    return result[:2]
