"""The messages of a conversation, as a chat template takes them."""

import msgspec


class ChatMessage(msgspec.Struct, frozen=True):
    role: str
    content: str
