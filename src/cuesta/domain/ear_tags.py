"""When two ear tags are the same."""


def normalize_ear_tag(animal_id: str) -> str:
    return "".join(animal_id.split()).lower()
