"""Writes the synthetic files of the worked campaign into the current folder."""

import pathlib
import random

dice = random.Random(1)
households = [f"h-{number}" for number in range(200_000)]


def write(path, lines):
    pathlib.Path(path).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path(path).write_text("".join(f"{line}\n" for line in lines))


def pairs(segments):
    yield "segment,household"
    for segment, members in segments:
        yield from (f"{segment},{household}" for household in members)


def audiences(provider, pool):
    """A provider sees only some households, so its segments overlap."""
    for number in range(1, 201):
        yield f"{provider}/{number}", dice.sample(pool, int(len(pool) * 0.6 / number**0.6))


def attribute(name, values):
    return ((f"{name}/{dice.choice(values)}", [household]) for household in households)


write("exports/geo.csv", pairs(attribute("geo", ["ohio", "texas", "iowa", "utah"])))
write("exports/age.csv", pairs(attribute("age", ["25-34", "35-44", "45-54", "55-64"])))
write("exports/acme.csv", pairs(audiences("acme/auto", households[:90_000])))
write("exports/zenith.csv", pairs(audiences("zenith/family", households[70_000:110_000])))
write("exports/kestrel.csv", pairs(audiences("kestrel/outdoors", households[110_000:140_000])))
write("owners.txt", dice.sample(households, 20_000))
write("tuesday/acme.csv", pairs(audiences("acme/auto", households[10_000:100_000])))
write("opt-outs.txt", dice.sample(households, 2_000))

# Leads are common in a few segments, as a real list's are.
rows = [line.split(",") for name in ("zenith", "kestrel") for line in pathlib.Path(f"exports/{name}.csv").read_text().split()[1:]]
keen = [household for segment, household in rows if segment.endswith(("/7", "/12", "/20", "/33"))]
write("leads.txt", sorted({*dice.sample(keen, 4_000), *dice.sample(households, 1_000)}))
sold = [f"{provider}/{number}" for provider in ("acme/auto", "zenith/family", "kestrel/outdoors") for number in range(1, 201)]
write("prices.csv", ["segment,cpm", *(f"{segment},{dice.uniform(0.5, 4):.2f}" for segment in sold)])
