"""The state that the threads of one recording share."""

import random
import threading
import traceback


class Run:
    def __init__(self, deployment, writer, seed):
        self.deployment, self.write_record, self.seed = deployment, writer.write_record, seed
        self.is_loaded = threading.Event()  # Until then only the collars of groups run.
        self.is_settling = threading.Event()  # From then on there are no faults, losses or operations.
        self.are_collars_stopped = threading.Event()
        self.is_finished = threading.Event()
        self.is_release_starting = threading.Event()  # A release of an area awaits its answer.
        self.clients = []  # The farmer of each ranch to which all rules apply
        self.probes = []  # A `ProbeRanch` for each network
        self.errors = []
        self._threads = []

    def create_generator(self, name):
        return random.Random(f"{self.seed} {name}")

    def start_thread(self, function, *arguments, delay_s=0):
        def call_function():
            try:
                if not self.is_finished.wait(delay_s):
                    function(*arguments)
            except Exception as error:
                traceback.print_exc()
                self.errors.append(error)

        thread = threading.Thread(target=call_function, daemon=True)
        thread.start()
        self._threads.append(thread)
        return thread

    def stop_threads(self):
        for event in (self.is_loaded, self.is_settling, self.are_collars_stopped, self.is_finished):
            event.set()
        for thread in self._threads:
            thread.join()
