# A shorter manual

The manual had 49,300 words by `wc -w`, and its goal is about 30,000. Each fix had added its exact rule to a page, so a newcomer met
thresholds and special cases before the command that they came for.

What a user must know or do stays in the manual. Rules that a user cannot act on go, word for word, to the entry of their decision, under
the heading "The rules in detail".
