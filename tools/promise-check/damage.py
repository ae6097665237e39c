"""Changes single bytes in the files of a node, which may be running."""

import contextlib
import random


def flip_byte(file, offset):
    file.seek(offset)
    if content := file.read(1):
        file.seek(offset)
        file.write(bytes([content[0] ^ random.randint(1, 255)]))


def flip_random_bytes(directory):
    """Damages one log segment, one blob file, one blob index and one SST file under directory."""
    for pattern in ("*.wal", "*.values", "*.values.index", "*.sst"):
        if paths := list(directory.rglob(pattern)):
            with contextlib.suppress(FileNotFoundError), random.choice(paths).open("r+b") as file:
                flip_byte(file, random.randint(0, len(file.read().rstrip(b"\0"))))


def flip_value_bytes(directory, values):
    """Damages each of values in the logs and blob files under directory. Returns the flip count."""
    flip_count = 0
    for path in [*directory.rglob("*.wal"), *directory.rglob("*.values")]:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            content = file.read()
            for value in values:
                if (offset := content.find(value[:100].encode())) >= 0:
                    flip_byte(file, offset + random.randrange(100))
                    flip_count += 1
    return flip_count
