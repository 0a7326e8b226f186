"""Prints the words for true and false in every locale of LibreOffice, a line each.

It needs LibreOffice, and a Python that has its `uno` module, as Debian's has:

    /usr/bin/python3 scripts/truth_words.py >crates/cli/src/saved/truths.txt
"""

import importlib
import os
import subprocess
import tempfile
import time
from typing import Any

START_WITHIN_S = 60


def connect(pipe: str) -> Any:
    uno = importlib.import_module("uno")
    local = uno.getComponentContext()
    resolver = local.ServiceManager.createInstance("com.sun.star.bridge.UnoUrlResolver")
    not_yet = uno.getClass("com.sun.star.connection.NoConnectException")
    for _ in range(START_WITHIN_S):
        try:
            return resolver.resolve(f"uno:pipe,name={pipe};urp;StarOffice.ServiceManager")
        except not_yet:
            time.sleep(1)
    raise TimeoutError("LibreOffice did not start")


def main() -> None:
    pipe = f"truths-{os.getpid()}"
    version = subprocess.check_output(["soffice", "--version"], text=True).split()[1]
    with tempfile.TemporaryDirectory() as profile:
        flags = [f"--accept=pipe,name={pipe};urp;", f"-env:UserInstallation=file://{profile}"]
        with subprocess.Popen(["soffice", "--headless", *flags], stdout=subprocess.DEVNULL):
            services = connect(pipe)
            try:
                data = services.createInstance("com.sun.star.i18n.LocaleData")
                locales = data.getAllInstalledLocaleNames()
                # The first two reserved words of a locale are true and false.
                pairs = [data.getReservedWord(it)[:2] for it in locales]
            finally:
                services.createInstance("com.sun.star.frame.Desktop").terminate()
    words = {word.strip().lower() for pair in pairs for word in pair}
    print(
        f"# Made by scripts/truth_words.py from the {len(locales)} locales of LibreOffice {version}."
    )
    print(*sorted(words - {""}), sep="\n")


if __name__ == "__main__":
    main()
