"""The 4-bit format of a base model, as arguments of transformers' BitsAndBytesConfig."""

NF4_OPTIONS: dict[str, bool | str] = {
    "load_in_4bit": True,
    "bnb_4bit_quant_type": "nf4",
    "bnb_4bit_use_double_quant": True,
    "bnb_4bit_compute_dtype": "bfloat16",
}
