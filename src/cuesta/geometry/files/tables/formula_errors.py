"""The values that a spreadsheet shows for a failed formula."""

import re

from cuesta.geometry.errors import InputError, quote_value

# This matches errors such as #N/A, #REF!, #¡VALOR!, #NAME? and Err:502, but not the ear tags #12 and #A.
FORMULA_ERROR = re.compile(r"#N/[AD]|#NV|#GETTING_DATA|#[¡¿]?[A-ZÀ-Ý/0]+[!?]|Err:[57]\d\d")


def refuse_formula_errors(values: dict[str, str]) -> None:
    for field, text in values.items():
        if FORMULA_ERROR.fullmatch(text):
            raise InputError("formula_error", f"{field} is {quote_value(text)}: a formula failed", value=text)
