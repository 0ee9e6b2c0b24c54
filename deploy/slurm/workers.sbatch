#!/bin/sh
# Lends a farm some of a Slurm cluster. Each task of the array is one long-lived worker:
#
#   sbatch --array=1-250 deploy/slurm/workers.sbatch https://farm-a:7700,https://farm-b:7700 ~/worker-token
#
# `reprise` must be on the nodes' PATH, or named by $REPRISE. Slurm's SIGTERM, at the time limit or on
# preemption or scancel, makes a worker report what it has and give its leases back.
#
#SBATCH --job-name=reprise-worker
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=4
#SBATCH --mem-per-cpu=2G
#SBATCH --time=12:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --output=reprise-worker-%j.log
set -eu

farm=${1:?give the URLs of the coordinators, with commas between}
token_file=${2:?give a file that holds a token with the worker role}

# A user's own token would otherwise come along from the shell that submitted this.
unset REPRISE_TOKEN

# On the node's own disk and the same for every job, so that the next worker there finds the cached
# builds, and sends whatever this one could not.
state=/var/tmp/reprise-$(id -u)
mkdir -p "$state"
if [ -L "$state" ] || [ "$(stat -c %u "$state")" != "$(id -u)" ]; then
    echo "$state belongs to somebody else" >&2
    exit 2
fi

exec "${REPRISE:-reprise}" farm work --farm "$farm" --token-file "$token_file" --state "$state" \
    --jobs "$SLURM_CPUS_PER_TASK" --name "$SLURMD_NODENAME/job-$SLURM_JOB_ID"
