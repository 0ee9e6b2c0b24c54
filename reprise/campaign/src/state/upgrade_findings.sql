-- Brings findings from before layout 3 up to date, so that their IDs keep resolving. A finding that
-- held several symptoms now goes by its example's.

UPDATE findings SET finding = json_set(
    finding,
    '$.aliases', json_array(),
    '$.ignored', json('false'),
    '$.class', json_object(
        'kind', finding ->> '$.failure.kind',
        'property', finding ->> '$.failure.property',
        'symptom', finding ->> '$.failure.symptom'),
    '$.sample', json_array(),
    '$.minimal', finding -> '$.shrunk',
    '$.variations', json_object());

UPDATE examinations SET examination = json_remove(examination, '$.sample.Ok.variations');

ALTER TABLE rechecks ADD COLUMN recheck TEXT NOT NULL DEFAULT '';
UPDATE rechecks SET recheck = json_object(
    'id', json(finding),
    'presence', iif(still_fails, 'present', 'absent'),
    'rerun', 0,
    'passed', 0,
    'remaining', json_array());
ALTER TABLE rechecks DROP COLUMN still_fails;
