"use client";
import {useEffect, useState} from "react";

export default function Comments({id}) {
  const [comment, show] = useState();
  useEffect(() => void fetch(`/comments/${id}.json`).then(answer => answer.json()).then(show), [id]);
  return <aside>{comment?.text}</aside>;
}
